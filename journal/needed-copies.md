# Needed copies, and where erased rows remain

## The problem

Six commands of release 0.6.0 told an operator that a file or a worker could go, and each had its own rule. A drain checked the unexpired snapshots, but only the latest one
for a silent worker. `dataset missing` protected the latest snapshot, `block vacuum` one dataset, and `--erase` nothing. Independent testers (models) lost rows through [each gap](bugs/copies).

## The rule

`placement.needed_copies` says whether a file is needed: an unexpired snapshot has its block, or no commit has judged it. A backlog or a Delta log that has removed a file has judged it.
Drains, retirements, repair plans, `dataset missing` and `--erase` call it. `block vacuum` runs on another machine, so it asks for the same sets of ids.
`placement.erased_rows` lists where erased rows may remain, and separates the files that may be deleted from those that are needed.

A drain scans each dataset under its own name, so it sees a linked directory once for each. The commands that delete or overwrite a file use the ids of all datasets.

## Choices

None of the other options was built, so they have no measurements.

| Question | Choice | The other option, and why it lost |
|---|---|---|
| What does a silent worker have? | Any block of an unexpired snapshot | Only the blocks of its last scan. That refuses less if the producer retains nothing, but a copy may have arrived since, and a new leader may have no such scan |
| Do two datasets share a directory? | Assume so, for each block that both have | Compare inodes or paths. `block vacuum` often runs on the producer's machine, and the link may exist only on a worker |
| How is a stopped target of a plan remembered? | As one of the dataset's `other_holders` | As a member. Every scan's commit would then wait for it, and refuse it as a new member without files |
| What ends a retirement? | `worker drain --undo`, which the manual already prescribed for a name that returns | A new file on the worker. A producer that still mirrors to it would end the retirement every night |
| Which draining workers get no scored rows? | All, except those whose drain was refused for last copies | All. A fit may use a draining worker's last copy, and the remedy of a refusal for an output must work before those are copied |
| What does the store keep of a refused drain? | Three uncommitted paths for each dataset | Every block id, so that a copy could end the refusal of a silent worker. One record has all workers, and an unreadable file has no id |
| Which superseded files have the erased rows? | List them all | Those that the glob matches. The rows may have been in a file of another name or partition |
| Does `block vacuum` delete superseded files? | No, as before: `--erase` lists them | Yes. It would delete, without being asked, files that no snapshot ever showed |

## The seeded test

`tests/end_to_end/operations/test_random_commands.py` gives 80 random commands to four workers, with stopped workers and restarts of the coordinator. It makes every listed copy, deletes every listed
file, and erases the disk of each drained worker. After each command it reads the disks, without the product's code. Its first run of four seeds failed twice: a superseded file that a worker
still had at its own path counted as a new file, and no erasure listed it. Two of nine later seeds found the staged files of a scoring job that had just been refused. It has no Delta tables, pieces, shared storage or concurrent commands.
