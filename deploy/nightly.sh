#!/usr/bin/env bash
# Commit a delivery, refit one model with `fewround run`, and publish OUTPUT_DIRECTORY/NIGHT.json.
#
#   nightly.sh DATASET MODEL.toml OUTPUT_DIRECTORY NIGHT OPTION...
#
# The names of the nights must sort in time order (`sort -V`). The options are those of `dataset commit`,
# and must include --expect-rows or --files. A new --idempotency-key corrects an unpublished night.
# Variables: FEWROUND_CONFIG, MODEL_NAME, MAX_RATE_CHANGE, MAX_DELIVERY_RATIO, DESIGN_FROM, NEW_FIT=1 and
# ACCEPT_JOB; see docs/deployment.md. A scheduler can repeat the call after any failure.
# Exit codes: 0 published, 3 refused or held, 2 usage, 1 anything else.
set -euo pipefail

exit_with() { echo "${*:2}" >&2 && exit "$1"; }
compute_digest() { echo "$1" | sha256sum | cut -c -8; }

usage="usage: $0 DATASET MODEL.toml OUTPUT_DIRECTORY NIGHT (--expect-rows N | --files LIST) [COMMIT_OPTION]..."
(($# > 4)) || exit_with 2 "$usage"
dataset=$1 model_file=$2 output_directory=$3 night=$4
shift 4
[[ $night == [!.]* && $night != *[/$'\n']* ]] || exit_with 2 "NIGHT must be a file name without a leading dot"

options=() key='' text_descriptor=1
while (($#)); do
    option=$1 && shift
    if [[ $option =~ ^--(config|idempotency-key)$ ]]; then
        (($#)) || exit_with 2 "$usage"
        option+="=$1" && shift
    fi
    case $option in
        --json) text_descriptor=2 ;; # standard output is for the result
        --config=*) export FEWROUND_CONFIG=${option#*=} ;;
        --idempotency-key=*) key=${option#*=} ;;
        *) options+=("$option") ;;
    esac
done
has_option() { [[ " ${options[*]}" =~ \ --$1($|[ =]) ]]; }
has_option '(expect-rows|files)' || exit_with 2 "$usage"

mkdir -p "$output_directory"
exec 9<"$output_directory" && flock 9 # an earlier attempt may still be running
result=$output_directory/$night.json records=$output_directory/.$night
[[ ! -e $result ]] || { echo "$result is already published" >&"$text_descriptor" && exit 0; }
[[ $key || ! -e $records.corrected ]] || exit_with 3 "A call with an --idempotency-key has corrected $night," \
    "or has tried to. Repeat that call, or delete $records.corrected to abandon a correction that was refused."
touch "$records.attempts" ${key:+"$records.corrected"} # the night is due, even if this call fails

# Each output directory is one registered model, whose history and limits are in the store.
path=$(realpath "$output_directory")
label=$(LC_ALL=C tr -cd 'A-Za-z0-9_.-' <<<"${path##*/}")
model=${MODEL_NAME:-${dataset:0:60}.${label:0:50}.$(compute_digest "$dataset $path")}
fewround model create "$model" --replace --dataset "$dataset" --model "$model_file" \
    --max-rate-change "${MAX_RATE_CHANGE:-0.05}" --max-delivery-ratio "${MAX_DELIVERY_RATIO:-none}" \
    --design-from "${DESIGN_FROM:-none}" >/dev/null
fewround model import "$model" "$output_directory" --allow-other-model >/dev/null

if has_option incremental && ! has_option '(expect-rows|parent|previous|previous-night)'; then
    # An earlier call that failed must not be skipped. The option only refuses, and permits nothing.
    previous=$(find "$path" -maxdepth 1 -printf '%f\n' | sed -nE 's/^\.(.*)\.(attempts|commit|inputs)$/\1/p' |
        LC_ALL=C sort -Vu | { grep -B 1 -Fx -- "$night" || true; } | sed '$d')
    options+=(${previous:+"--previous-night=$previous"})
fi
options+=("--night=$night")
[[ ${NEW_FIT:-} != 1 ]] || options+=(--new-fit)
rm -f "$records.output"
exit_code=0
fewround run "$dataset" "--name=$night${key:++$(compute_digest "$key")}" "${options[@]}" --models "$model" \
    ${ACCEPT_JOB:+"--accept-job=$ACCEPT_JOB"} --output "$records.output" >&"$text_descriptor" || exit_code=$?
((exit_code != 75)) || { fewround status >/dev/null 2>&1 && exit_code=3 || exit_code=1; }
[[ -e $records.output || $exit_code == 3 ]] || exit "$exit_code"
[[ -e $records.output ]] || exit_with 3 "$result is not published." \
    "If the night is committed and you have corrected its files, repeat the call with a new --idempotency-key."

mv "$records.output" "$records.json"
((text_descriptor == 1)) || { cat "$records.json" && echo; }
((exit_code == 0)) || exit_with "$exit_code" "$result is not published. Review $records.json, and repeat this call" \
    "with ACCEPT_JOB=$(grep -oP -m 1 '^\{.*?"job_id":"\K\w+' "$records.json") to publish it as it is," \
    "or with a new --idempotency-key after you have corrected the files."
mv "$records.json" "$result" && sync "$output_directory"
echo "Published $result" >&"$text_descriptor"
