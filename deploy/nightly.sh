#!/usr/bin/env bash
# Commit a delivery, refit the model, verify the result and publish it as OUTPUT_DIRECTORY/NIGHT.json.
#
#   nightly.sh DATASET MODEL.toml OUTPUT_DIRECTORY NIGHT OPTION...
#
# The options are those of `dataset commit`. They must include the producer's --expect-rows or
# --files, because only the producer knows that a delivery is complete.
# A scheduler can repeat the call after any failure. FEWROUND_CONFIG names the cluster, and
# DESIGN_FROM, if set, the approved job or result file whose levels are kept.
# The latest earlier night is refitted, and MAX_RATE_CHANGE (default: 0.05) limits the change in the
# mean rate. The model is fitted anew if no night is published, if DATASET, MODEL.toml or DESIGN_FROM
# has changed since that night, or if NEW_FIT=1.
# Exit codes: 0 published, 3 refused or beyond MAX_RATE_CHANGE, 2 usage, 1 anything else.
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

# A retry, even after a later night, gets the snapshot of the earlier attempt. To commit corrected
# files for a night that has a snapshot, pass another --idempotency-key.
commit_key=$(printf '%s\0' "$night" "$@" | sha256sum | cut -c -32)
exit_code=0
changes=$(fewround dataset commit "$dataset" --idempotency-key "nightly-$commit_key" "$@") || exit_code=$?
echo "$changes"
((exit_code == 0)) || exit "$exit_code"
snapshot=$(tail -n 1 <<<"$changes" | grep -oP '^(Committed|No change to) snapshot \K\w+')

# .NIGHT.inputs has the digest of the inputs of each night.
inputs=$(echo "$dataset ${DESIGN_FROM:-}" | cat - "$model" | sha256sum | cut -c -32)
previous=
while IFS= read -r name && [[ $name != "$night" ]]; do
    [[ ! -e $output_directory/$name.json ]] || previous=$name
done < <(find "$output_directory/" -maxdepth 1 -name '.*.inputs' -printf '%f\n' |
    sed -E 's/^\.(.*)\.inputs$/\1/' | cat - <(echo "$night") | sort -V)

if [[ $previous && ${NEW_FIT:-} != 1 && $(<"$output_directory/.$previous.inputs") == "$inputs" ]]; then
    limit=${MAX_RATE_CHANGE:-0.05}
    origin="$(sha256sum <"$output_directory/$previous.json") $limit"
    command=(refit "$output_directory/$previous.json" --max-rate-change "$limit")
else
    origin=$inputs
    command=(fit "$dataset" --model "$model" ${DESIGN_FROM:+--design-from "$DESIGN_FROM"})
fi

# The same inputs give the same key, so a retry waits for the job of the earlier attempt.
key=$(echo "$night $snapshot $origin" | sha256sum | cut -c -32)
fewround "${command[@]}" --snapshot "$snapshot" --priority 100 \
    --idempotency-key "nightly-$key" --output "$pending"
fewround verify "$pending"

echo "$inputs" >"$output_directory/.$night.inputs"
sync "$output_directory/.$night.inputs"
mv "$pending" "$result"
sync "$output_directory"
echo "Published $result"
