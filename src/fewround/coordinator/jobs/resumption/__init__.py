"""The log of a job's merged replies, from which a new leader continues the job."""
