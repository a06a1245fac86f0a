#!/usr/bin/env bash
# Commit a delivery, refit the model, verify the result and publish it as OUTPUT_DIRECTORY/NIGHT.json.
#
#   nightly.sh DATASET MODEL.toml OUTPUT_DIRECTORY NIGHT OPTION...
#
# The names of the nights must sort in time order (`sort -V`).
# The options are those of `dataset commit`. They must include the producer's --expect-rows or
# --files, because only the producer knows that a delivery is complete.
# A scheduler can repeat the call after any failure. FEWROUND_CONFIG names the cluster, and
# DESIGN_FROM, if set, the approved job or result file whose levels are kept.
# The latest earlier night is refitted. The model is fitted anew if no night is published, if DATASET,
# MODEL.toml or DESIGN_FROM has changed since that night, or if NEW_FIT=1. Either way, MAX_RATE_CHANGE
# (default: 0.05) and MAX_DELIVERY_RATIO (default: 1.5) limit the changes against that night.
# ACCEPT_JOB=ID publishes the result of that job although it breaks a limit.
# Exit codes: 0 published, 3 refused or beyond a limit, 2 usage, 1 anything else.
#
# The records of a night in OUTPUT_DIRECTORY:
#   .NIGHT.attempts  A line for each --idempotency-key: its digest, the key of its commit and, once
#                    they are known, the snapshot and the digest of the options. The last is current.
#                    It is empty after a usage error: the night is due, but has committed nothing.
#   .NIGHT.json      The latest result, until it is published.
#   .NIGHT.inputs    The digest of DATASET, MODEL.toml and DESIGN_FROM for that result.
set -euo pipefail
shopt -s inherit_errexit nullglob
hash python3

exit_with() {
    echo "${*:2}" >&2
    exit "$1"
}

compute_digest() { sha256sum | cut -c -32; }

# Print a Python expression of `document`, the JSON file $1. It is empty if a field is absent.
query_json() {
    python3 -I -c '
import contextlib, json, re, sys
with contextlib.suppress(FileNotFoundError, LookupError, TypeError, ValueError):
    document = json.load(open(sys.argv[1], "rb"))
    print(('"$2"') or "")' "$1" "${@:3}"
}

# Replace the file $1 with the remaining arguments as lines, atomically and durably.
write_record() {
    printf '%s\n' "${@:2}" >"$1.tmp"
    sync "$1.tmp"
    mv "$1.tmp" "$1"
    sync "$output_directory"
}

# Print the path of a copy of the input file $2, which may be a pipe, or be replaced during the call.
copy_input() {
    local path=$temporary_directory/$1/${2##*/}
    { mkdir "${path%/*}" && cat -- "$2" >"$path"; } || exit_with 2 "Cannot read the $1 file $2"
    echo "$path"
}

usage="usage: $0 DATASET MODEL.toml OUTPUT_DIRECTORY NIGHT (--expect-rows N | --files LIST) [COMMIT_OPTION]..."
(($# > 4)) || exit_with 2 "$usage"
dataset=$1 model=$2 output_directory=$3 night=$4
shift 4
[[ $night == [!.]* && $night != *[/$'\n']* ]] || exit_with 2 "NIGHT must be a file name without a leading dot"
result=$output_directory/$night.json
records=$output_directory/.$night
pending=$records.json
legacy_digest=$(printf '%s\0' "$night" "$@" | compute_digest)

commit_options=() format_options=()
explicit_key='' parent='' file_list='' has_row_count=false has_globs=false is_relative=false
declare -A single_options
while (($#)); do
    option=$1
    shift
    if [[ $option != *=* && ! $option =~ ^--(incremental|json|dry-run)$ ]]; then
        (($#)) || exit_with 2 "$usage"
        option+="=$1"
        shift
    fi
    if [[ $option =~ ^--(config|idempotency-key|parent|files)= ]]; then
        name=${option%%=*}
        [[ ${single_options[$name]:=$option} == "$option" ]] || exit_with 2 "$name is repeated with another value"
    fi
    case $option in
        --dry-run) exit_with 2 "--dry-run publishes nothing. Pass it to \`fewround dataset commit\`." ;;
        --json) format_options=(--json) ;;
        --config=*) export FEWROUND_CONFIG=${option#*=} ;;
        --idempotency-key=*) explicit_key=${option#*=} ;;
        --parent=*) parent=${option#*=} ;;
        --files=*) file_list=${option#*=} ;;
        --expect-rows=*) has_row_count=true commit_options+=("$option") ;;
        --incremental) is_relative=true commit_options+=("$option") ;;
        --remove=* | --reinstate=*) has_globs=true commit_options+=("$option") ;;
        *) commit_options+=("$option") ;;
    esac
done
$has_row_count || [[ $file_list ]] || exit_with 2 "$usage"
! $has_row_count || is_relative=false # --expect-rows states the whole result

text_descriptor=$((1 + ${#format_options[@]})) # --json reserves standard output
mkdir -p "$output_directory"
exec 9<"$output_directory"
flock 9 # an earlier attempt may still be running

if [[ -e $result ]]; then
    echo "$result is already published" >&"$text_descriptor"
    exit 0
fi

# Print the current snapshot of the night $1, or nothing if it has none.
read_night_snapshot() {
    if [[ -e $output_directory/$1.json ]]; then
        query_json "$output_directory/$1.json" 'document["manifest"]["snapshot"]'
    elif [[ -e $output_directory/.$1.attempts ]]; then
        tail -n 1 "$output_directory/.$1.attempts" | cut -d ' ' -f 3
    fi
}

publish_result() {
    fewround verify "$pending" >&"$text_descriptor"
    mv "$pending" "$result"
    sync "$output_directory"
    echo "Published $result" >&"$text_descriptor"
    exit 0
}

temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT
model=$(copy_input model "$model")
design=${DESIGN_FROM:-} design_id=${DESIGN_FROM:-}
if [[ -e $design ]]; then
    design=$(copy_input design "$design")
    design_id=$(compute_digest <"$design")
fi
compute_inputs_digest() { echo "$dataset $1" | cat - "$model" | compute_digest; }
inputs=$(compute_inputs_digest "$design_id")
[[ ! $file_list ]] || file_list=$(copy_input list "$file_list")
request=$(printf '%s\n' "$dataset" "${commit_options[@]}" | LC_ALL=C sort - ${file_list:+"$file_list"} | compute_digest)
commit_options+=(${file_list:+"--files=$file_list"})

# Print the names of all nights. If no published night has records, a saved fit counts as one if its
# manifest is compact, or if its name differs from NIGHT only in digits.
list_nights() {
    local path name has_published=false
    for path in "$output_directory"/.*.{inputs,attempts,commit}; do
        name=${path##*/} name=${name#.} name=${name%.*}
        [[ ! -e $output_directory/$name.json ]] || has_published=true
        echo "$name"
    done
    $has_published || for path in "$output_directory"/*.json; do
        name=${path##*/} name=${name%.json}
        [[ ! $(query_json "$path" 'document["coefficients"] and (sys.argv[2] == sys.argv[3] or
            document["manifest"]["snapshot_digest"])' "${name//[0-9]/}" "${night//[0-9]/}") ]] || echo "$name"
    done
    echo "$night"
}

nights=$(list_nights | LC_ALL=C sort -V | uniq)
earlier_nights=() later_nights=() # the nearest first
previous='' later_published='' is_earlier=true
while IFS= read -r name; do
    if [[ $name == "$night" ]]; then
        is_earlier=false
    elif $is_earlier; then
        earlier_nights=("$name" "${earlier_nights[@]}")
        [[ ! -e $output_directory/$name.json ]] || previous=$name
    else
        for path in "$output_directory/.$name".{inputs,attempts,commit}; do
            [[ ! -s $path ]] || { later_nights+=("$name") && break; }
        done
        [[ $later_published || ! -e $output_directory/$name.json ]] || later_published=$name
    fi
done <<<"$nights"

# Succeed if the record $1 has this call's inputs. Releases before 0.5.0 recorded the name of the
# DESIGN_FROM file, which identifies it only if neither it nor its link has changed since.
has_same_inputs() {
    grep -qsFx "$inputs" "$1" || {
        grep -qsFx "$(compute_inputs_digest "${DESIGN_FROM:-}")" "$1" &&
            [[ ! $(find -P "$DESIGN_FROM" -cnewer "$1" 2>&1 && find -H "$DESIGN_FROM" -cnewer "$1" 2>&1) ]]
    }
}

command=(fit "$dataset" --model "$model" ${design:+--design-from "$design"})
origin=$inputs
if previous=${previous:-$later_published} && [[ $previous ]]; then
    published=$output_directory/$previous.json
    if [[ ${NEW_FIT:-} != 1 ]] && has_same_inputs "$output_directory/.$previous.inputs"; then
        command=(refit "$published") origin=refit
    else
        command+=(--previous "$published")
        if [[ $(query_json "$published" 'document["manifest"]["dataset"] != sys.argv[2]' "$dataset") ]]; then
            for index in "${!earlier_nights[@]}"; do # a snapshot of another dataset is no parent
                [[ ${earlier_nights[index]:-} != "$previous" ]] || earlier_nights=("${earlier_nights[@]:0:index}")
            done
        fi
    fi
    limits=(--max-rate-change "${MAX_RATE_CHANGE:-0.05}")
    limits+=(${MAX_DELIVERY_RATIO:+--max-delivery-ratio "$MAX_DELIVERY_RATIO"})
    command+=("${limits[@]}")
    origin+=" $(sha256sum <"$published") ${limits[*]}"
else
    echo "No night is published in $output_directory, so no limit applies" >&2
fi

attempt=$(echo "$explicit_key" | compute_digest)
superseded_attempts=() commit_key='' snapshot='' committed_request=''
if [[ -s $records.attempts ]]; then
    mapfile -t superseded_attempts <"$records.attempts"
    if [[ ${superseded_attempts[-1]} == "$attempt "* ]]; then
        read -r _ commit_key snapshot committed_request <<<"${superseded_attempts[-1]}"
        unset 'superseded_attempts[-1]'
    elif grep -q "^$attempt " "$records.attempts"; then
        exit_with 3 "A call with another --idempotency-key has corrected $night. Repeat that call instead."
    fi
elif [[ -e $records.commit ]]; then # of a release before 0.5.0: a digest and a key for each call
    if [[ ! $explicit_key ]] || grep -q "^$legacy_digest " "$records.commit"; then
        commit_key=$(tail -n 1 "$records.commit" | cut -d ' ' -f 2)
    fi
fi
is_retry=${commit_key:+true}
refit_key=nightly-$(echo "$night $attempt $request $origin" | compute_digest) # of `refit --commit`
# The name orders this night among those of other models; see --base.
((!${#superseded_attempts[@]})) || refit_key+=-correction
! LC_ALL=C grep -qxE '[[:alnum:]._:+=-]{1,100}' <<<"$night" || refit_key+=@$night
commit_key=${commit_key:-$refit_key}
new_key_remedy="To commit corrected files, repeat the call with a new --idempotency-key."
conflict="reused_key: $night is committed with other options or another --files list. $new_key_remedy"
[[ ! $snapshot || $request == "$committed_request" ]] || exit_with 3 "$conflict"

# The reviewed file needs no cluster, whose job may have expired. Only its own call publishes it.
if [[ ${ACCEPT_JOB:-} ]]; then
    reviewed=$(query_json "$pending" 'document["status"] == "complete" and
        document["job_id"] == sys.argv[2] and document["manifest"]["snapshot"]' "$ACCEPT_JOB")
    if [[ $reviewed && ($reviewed == "$snapshot" || (! -s $records.attempts && ($is_retry || ! $explicit_key))) ]]; then
        echo "ACCEPT_JOB accepts the broken limits of job $ACCEPT_JOB" >&2
        [[ -e $records.inputs ]] || write_record "$records.inputs" "$inputs"
        publish_result
    fi
fi

record_attempt() {
    write_record "$records.attempts" "${superseded_attempts[@]}" "$attempt $commit_key ${snapshot:+$snapshot $request}"
}

refuse_commit() {
    # A correction that has certainly not committed supersedes nothing.
    [[ $is_retry ]] || ((!${#superseded_attempts[@]})) || write_record "$records.attempts" "${superseded_attempts[@]}"
    [[ $is_retry ]] || ((${#superseded_attempts[@]} || $1 != 2)) || : >"$records.attempts"
    exit_with "$1" "$result is not published. $parent_notice"
}

record_attempt

# Write the ids of the dataset's snapshots, newest first, to $snapshot_ids.
snapshot_ids=$temporary_directory/snapshots
fetch_snapshot_ids() {
    fewround dataset show "$dataset" --json >"$snapshot_ids.json" || exit 1
    query_json "$snapshot_ids.json" '"\n".join(x["id"] for x in document["snapshots"])' >"$snapshot_ids"
}

# Another output directory may have committed this night and later ones. A request that delivers no
# new file may therefore be delayed, and keeps its base if its result depends on the parent: if it
# reinstates a file, removes one that may still be on a disk, or is relative and changes no listed file.
choose_parent_from_dry_run() {
    local latest effect
    fewround dataset commit "$dataset" "${commit_options[@]}" --dry-run --json \
        >"$outcome" 2>"$outcome.log" || (($? != 1)) || exit_with 1 "$(<"$outcome.log")"
    latest=$(query_json "$outcome" 'document["previous_snapshot"] or "none"')
    parent=$latest
    effect=$(query_json "$outcome" '"unchanged" if not document["column_types"] and all(x["kind"] == "renamed" and
            x["path"].encode() not in open(sys.argv[2], "rb").read() for x in document["changes"]) else
        "removal" if {x["kind"] for x in document["changes"]} - {"renamed", "reinstated"} == {"removed"} and (
            document["silent_workers"] or any(map(document["omitted_counts"].get, ("tombstoned", "uncommitted"))) or
            {x["path"] for x in document["changes"]} & set(document["uncommitted"]) or
            {x["id"] for x in document["changes"]} & {x["id"] for x in document["tombstoned"]}) else
        "reinstatement" if {x["kind"] for x in document["changes"]} - {"renamed", "removed"} == {"reinstated"} else ""' \
        "${file_list:-/dev/null}")
    [[ $effect == removal || $effect == reinstatement ]] || { $is_relative && [[ $effect == unchanged ]]; } || return 0
    fetch_snapshot_ids
    find_base
    # One commit cannot both reinstate a file and remove it again, and --base protects its removals.
    [[ $effect != reinstatement || ! $base || $(grep -A 1 -Fx "$latest" "$snapshot_ids") != *"$base" ]] || return 0
    parent=$base
    if [[ ! $base ]]; then # a first night: only the last commit may be its own
        parent=$(grep -A 1 -Fx "$latest" "$snapshot_ids" | sed -n 2p)
        $is_relative || parent=${parent:+none}
    fi
    parent=${parent:-$latest}
    [[ $parent == "$latest" ]] ||
        parent_notice="After stale_parent, pass --parent $latest if that snapshot has no later night's rows."
}

# Set $base, unless it is set, to the snapshot of the nearest earlier night that has one.
find_base() {
    for name in "${earlier_nights[@]}"; do
        base=${base:-$(read_night_snapshot "$name")}
    done
}

# Print the commit keys that a release before 0.5.0 recorded for the night $1, the latest first.
list_legacy_keys() {
    [[ ! -e $output_directory/.$1.commit ]] || tac "$output_directory/.$1.commit" | cut -d ' ' -f 2
}

# Print the snapshots and commit keys that precede this attempt, the nearest first. The store may have
# lost a snapshot in a restore, and only its key identifies the commit of an interrupted call.
list_bases() {
    tac "$records.attempts" | cut -d ' ' -f 2,3
    echo "$base"
    list_legacy_keys "$night"
    for name in "${earlier_nights[@]:0:100}"; do
        if [[ -s $output_directory/.$name.attempts ]]; then
            tac "$output_directory/.$name.attempts" | cut -d ' ' -f 2,3
        else
            read_night_snapshot "$name"
        fi
        list_legacy_keys "$name"
    done
    echo none
}

# The default parent is the latest snapshot. A list of changes needs its own base instead, and a
# delayed call must not undo a later commit.
parent_notice='' base='' base_options=() is_list_relative=false outcome=$temporary_directory/outcome
if [[ ! $snapshot && ! $parent ]]; then
    # A correction follows the night's last snapshot that no restore has discarded.
    candidates=$(query_json "$pending" 'document["status"] == "complete" and document["manifest"]["snapshot"]')
    candidates+=$(awk '$3 != "" { printf " %s", $3 }' <"$records.attempts")
    [[ ! $candidates ]] || fetch_snapshot_ids
    for candidate in $candidates; do
        ! grep -qFx "$candidate" "$snapshot_ids" || base=$candidate
    done
    if $is_relative && ((${#earlier_nights[@]})); then
        parent=${base:-$(read_night_snapshot "${earlier_nights[0]}")} is_list_relative=true
        parent_notice="--incremental requires that ${earlier_nights[0]} has the latest snapshot,"
        parent_notice+=" since another may lack its rows or have a later night's rows."
        parent_notice+=" If it has not, run that night first, or pass --expect-rows or a whole list."
        ! $has_globs || parent_notice+=" With --remove or --reinstate, also pass the latest snapshot as --parent."
        [[ $parent ]] || refuse_commit 3
    elif [[ ${later_nights[*]} || ($is_retry && ${earlier_nights[*]} && ${commit_options[*]} =~ --(remove|reinstate)=) ]]; then
        find_base
        parent=${base:-none}
        parent_notice="A delayed night cannot follow a later commit, unless you pass --parent."
        parent_notice+=${later_nights[0]:+" $output_directory has records of the later night ${later_nights[0]}."}
    elif $has_globs || { $is_relative && grep -q '[^[:space:]]' "$file_list"; }; then
        choose_parent_from_dry_run
    fi
    bases=$(list_bases)
    for name in $bases; do
        base_options+=("--base=$name")
    done
fi

# A commit without changes returns the latest snapshot, which may follow its parent.
record_snapshot() {
    for name in "${later_nights[@]}"; do
        if [[ $parent_notice && $snapshot != "$parent" && $snapshot == "$(read_night_snapshot "$name")" ]]; then
            echo "Snapshot $snapshot has the rows of $name, whose name sorts after $night." >&2
            refuse_commit 3
        fi
    done
    if $is_list_relative && [[ $snapshot != "$parent" ]]; then
        fetch_snapshot_ids
        if [[ $(grep -A 1 -Fx "$snapshot" "$snapshot_ids") != *"$parent" ]]; then
            echo "Snapshot $snapshot does not directly follow $parent, so it may have a later night's rows." >&2
            refuse_commit 3
        fi
    fi
    record_attempt
}

# Write the output of `dataset commit` with the night's key and the options $@ to $outcome.
send_commit() {
    commit_exit_code=0
    fewround dataset commit "$dataset" "${commit_options[@]}" "$@" --idempotency-key "$commit_key" \
        >"$outcome" 2>"$outcome.log" || commit_exit_code=$?
    ((commit_exit_code != 0 && commit_exit_code != 3)) || return 0
    cat "$outcome.log" >&2
    ((commit_exit_code != 2)) || refuse_commit 2
    ! grep -qF "Idempotency key '$commit_key' belongs to" "$outcome.log" || exit_with 3 "$conflict"
    exit 1
}

is_committed=${snapshot:+true}
if [[ ! $snapshot && ($is_retry || ${command[0]} == fit) ]]; then
    send_commit ${parent:+--parent "$parent"} "${base_options[@]}"
    if ((commit_exit_code == 0)); then
        cat "$outcome" >&"$text_descriptor"
        snapshot=$(tail -n 1 "$outcome" | grep -oP '^(Committed|No change to) snapshot \K\w+')
        is_committed=$is_retry
    elif snapshot=$(grep -oP '^  reused_key: .*? snapshot \K\w+' "$outcome"); then
        is_committed=true
    else
        cat "$outcome" >&2
        refuse_commit 3
    fi
    record_snapshot
fi

# New files may be the next delivery. Any other change may correct this one.
if [[ $is_committed ]]; then
    send_commit --dry-run --json
    has_only_additions=$(query_json "$outcome" 'all(x["kind"] == "added" for x in document["changes"])')
    if [[ ! $has_only_additions ]]; then
        cat "$outcome.log" >&2
        exit_with 3 "reused_key: committed files of $night were replaced or removed. $new_key_remedy"
    fi
fi

# A retry waits for the job of the earlier attempt.
job_id=''
if [[ $snapshot && ${command[0]} == refit ]]; then
    fewround jobs --limit 1000 --json >"$outcome"
    job_id=$(query_json "$outcome" '[x["job_id"] for x in document["jobs"] if [x["idempotency_key"], x["snapshot"]]
        == sys.argv[2:] and x["status"] not in ("refused", "failed", "cancelled")][0]' "$refit_key" "$snapshot")
fi
if [[ $job_id ]]; then
    command=(show "$job_id" --wait)
elif [[ $snapshot ]]; then
    echo "$night has snapshot $snapshot of $dataset" >&2
    key=nightly-$(echo "$night $snapshot $origin" | compute_digest)
    command+=(--snapshot "$snapshot" --priority 100 --idempotency-key "$key")
else
    command+=(--commit "${commit_options[@]}" ${parent:+--parent "$parent"} "${base_options[@]}")
    command+=(--priority 100 --idempotency-key "$refit_key")
fi

output=$records.output
rm -f "$output"
exit_code=0
fewround "${command[@]}" "${format_options[@]}" --manifest compact --output "$output" || exit_code=$?
if [[ ! -e $output ]]; then
    [[ $snapshot ]] || ((exit_code != 2)) || refuse_commit 2
    if [[ $snapshot ]] && fetch_snapshot_ids && ! grep -qFx "$snapshot" "$snapshot_ids"; then
        exit_with 3 "The store lacks snapshot $snapshot of $night, as after a restore. $new_key_remedy"
    fi
    exit $((exit_code ? exit_code : 1))
fi
if [[ ! $snapshot ]]; then
    snapshot=$(query_json "$output" 'not document["commit"]["obstacles"] and document["commit"]["snapshot"]')
    if [[ ! $snapshot ]]; then
        [[ -e $pending ]] && rm "$output" || mv "$output" "$pending"
        ((exit_code == 3)) && refuse_commit 3 || exit 1
    fi
    record_snapshot
fi
rm -f "$pending"
write_record "$records.inputs" "$inputs"
mv "$output" "$pending"

if grep -qF '"exceeds_max_rate_change":true' "$pending"; then
    job_id=$(query_json "$pending" 'document["job_id"]')
    if [[ $job_id != "${ACCEPT_JOB:-}" ]]; then
        exit_with 3 "$result is not published. Review $pending, and repeat this call:" \
            "with a new --idempotency-key after you have corrected the files," \
            "or with ACCEPT_JOB=$job_id to publish it as it is."
    fi
    echo "ACCEPT_JOB accepts the broken limits of job $job_id" >&2
elif ((exit_code != 0)); then
    exit "$exit_code"
fi
publish_result
