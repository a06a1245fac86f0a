"""Runs the steps of publications in their order of arrival, and deletes the files of ended jobs."""

import asyncio
import time
from collections.abc import Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.passes.registry import inspect_request
from fewround.passes.scoring.scores import ScoresRequest
from fewround.protocol.messages import DirectoryReply, OutputReply, OutputRequest, Task
from fewround.worker.output_directory import OutputDirectory

_CHECK_SECONDS = 1.0
_ANNOUNCEMENT_SECONDS = 10.0  # a job's first task may precede the leader's list with that job


class OutputService:
    def __init__(self, directory: OutputDirectory) -> None:
        self._directory = directory
        self._executor = ThreadPoolExecutor(1)
        self._active_job_ids: Set[str] | None = None  # None until a leader has sent them
        self._task_times: dict[str, float] = {}  # by job id, of tasks since the last list

    def retain_jobs(self, job_ids: Set[str]) -> None:
        self._active_job_ids, self._task_times = job_ids, {}

    def record_task(self, task: Task) -> None:
        if isinstance(inspect_request(task.request), ScoresRequest):
            self._task_times[task.token.job_id] = time.monotonic()

    def submit_request(self, request: OutputRequest) -> asyncio.Future[OutputReply]:
        return asyncio.wrap_future(self._executor.submit(self._directory.answer_request, request))

    async def add_outputs(self, reply: DirectoryReply) -> DirectoryReply:
        listing = self._executor.submit(self._directory.list_outputs)
        outputs, is_owner = await asyncio.wrap_future(listing)
        return replace(reply, outputs=outputs, owns_outputs=is_owner)

    async def delete_ended_jobs(self) -> NoReturn:
        """It repeats, since a cancelled task may create a file after its job has ended."""
        loop = asyncio.get_running_loop()
        while True:
            await asyncio.sleep(_CHECK_SECONDS)
            staged = await loop.run_in_executor(self._executor, self._directory.list_staged_jobs)
            cutoff, active = time.monotonic() - _ANNOUNCEMENT_SECONDS, self._active_job_ids
            recent = {job_id for job_id, at in self._task_times.items() if at > cutoff}
            if active is not None and (ended := set(staged) - active - recent):
                with suppress(RefusalError, OSError):
                    await loop.run_in_executor(
                        self._executor, self._directory.delete_staged_jobs, ended
                    )
