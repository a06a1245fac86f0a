"""The worker process: coordinator connections and the task runner."""
