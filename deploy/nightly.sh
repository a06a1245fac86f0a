#!/usr/bin/env bash
# Commit a delivery, refit the model, verify the result and publish it as OUTPUT_DIRECTORY/NIGHT.json.
#
#   nightly.sh DATASET MODEL.toml OUTPUT_DIRECTORY NIGHT OPTION...
#
# The options are those of `dataset commit`. They must include the producer's --expect-rows or
# --files, because only the producer knows that a delivery is complete.
# A scheduler can repeat the call after any failure. FEWROUND_CONFIG names the cluster, and
# DESIGN_FROM, if set, the approved job or result file whose levels are kept.
# The latest earlier night is refitted. The model is fitted anew if no night is published, if DATASET,
# MODEL.toml or DESIGN_FROM has changed since that night, or if NEW_FIT=1. Either way, MAX_RATE_CHANGE
# (default: 0.05) and MAX_DELIVERY_RATIO (default: 1.5) limit the changes against that night.
# ACCEPT_JOB=ID publishes the result of that job although it breaks a limit.
# Exit codes: 0 published, 3 refused or beyond a limit, 2 usage, 1 anything else.
set -euo pipefail

is_result_stated=false
for option in "${@:5}"; do
    case $option in --expect-rows | --expect-rows=* | --files | --files=*) is_result_stated=true ;; esac
done
if ! $is_result_stated; then
    echo "usage: $0 DATASET MODEL.toml OUTPUT_DIRECTORY NIGHT" \
        "(--expect-rows N | --files LIST) [COMMIT_OPTION]..." >&2
    exit 2
fi
dataset=$1 model=$2 output_directory=$3 night=$4
shift 4
result=$output_directory/$night.json
pending=$output_directory/.$night.json

mkdir -p "$output_directory"
exec 9<"$output_directory"
flock 9 # an earlier attempt may still be running

if [[ -e $result ]]; then
    echo "$result is already published"
    exit 0
fi

# .NIGHT.inputs has the digest of the inputs of each night.
inputs=$(echo "$dataset ${DESIGN_FROM:-}" | cat - "$model" | sha256sum | cut -c -32)
previous=
while IFS= read -r name && [[ $name != "$night" ]]; do
    [[ ! -e $output_directory/$name.json ]] || previous=$name
done < <(find "$output_directory/" -maxdepth 1 -name '.*.inputs' -printf '%f\n' |
    sed -E 's/^\.(.*)\.inputs$/\1/' | cat - <(echo "$night") | sort -V)

command=(fit "$dataset" --model "$model" ${DESIGN_FROM:+--design-from "$DESIGN_FROM"})
origin=$inputs
if [[ $previous ]]; then
    published=$output_directory/$previous.json
    if [[ ${NEW_FIT:-} != 1 && $(<"$output_directory/.$previous.inputs") == "$inputs" ]]; then
        command=(refit "$published") origin=refit
    else
        command+=(--previous "$published")
    fi
    limits=(--max-rate-change "${MAX_RATE_CHANGE:-0.05}")
    # Unlike the default, an explicit ratio is broken if a restored store lacks that night's snapshot.
    limits+=(${MAX_DELIVERY_RATIO:+--max-delivery-ratio "$MAX_DELIVERY_RATIO"})
    command+=("${limits[@]}")
    origin+=" $(sha256sum <"$published") ${limits[*]}"
else
    echo "No earlier night is published in $output_directory, so no limit applies" >&2
fi

# The same inputs give the same key, so a retry waits for the job of the earlier attempt.
options=$(printf '%s\0' "$night" "$@" | sha256sum | cut -c -32)
key=nightly-$(echo "$options $origin" | sha256sum | cut -c -32)

# .NIGHT.commit has the key of the first attempt with these options, so a retry, even after a later
# night, gets that attempt's snapshot. To commit corrected files, pass another --idempotency-key.
commit_key=$(grep -soP "^$options \K.+" "$output_directory/.$night.commit") || true
[[ $commit_key ]] || echo "$options $key" >>"$output_directory/.$night.commit"
exit_code=0
if [[ ${command[0]} == fit || $commit_key ]]; then # a retry must notice corrected files
    changes=$(fewround dataset commit "$dataset" "$@" --idempotency-key "${commit_key:-$key}") ||
        exit_code=$?
    echo "$changes"
    ((exit_code == 0)) || exit "$exit_code"
    snapshot=$(tail -n 1 <<<"$changes" | grep -oP '^(Committed|No change to) snapshot \K\w+')
fi
if [[ ${command[0]} == refit && ${commit_key:-$key} == "$key" ]]; then
    command+=(--commit "$@")
else
    command+=(--snapshot "$snapshot")
fi

rm -f "$pending"
fewround "${command[@]}" --priority 100 --idempotency-key "$key" \
    --manifest compact --output "$pending" || exit_code=$?
if ((exit_code == 3)) && grep -qsF '"exceeds_max_rate_change":true' "$pending"; then
    job_id=$(grep -oP '^\{[^{]*"job_id":"\K\w+' "$pending")
    if [[ $job_id != "${ACCEPT_JOB:-}" ]]; then
        echo "$result is not published. Review $pending, and repeat this call:" \
            "with a new --idempotency-key after you have corrected the files," \
            "or with ACCEPT_JOB=$job_id to publish it as it is." >&2
        exit 3
    fi
    echo "ACCEPT_JOB accepts the broken limits of job $job_id" >&2
elif ((exit_code != 0)); then
    exit "$exit_code"
fi
fewround verify "$pending"

echo "$inputs" >"$output_directory/.$night.inputs"
sync "$output_directory/.$night.inputs"
mv "$pending" "$result"
sync "$output_directory"
echo "Published $result"
