"""The coordinator's connections to workers, and the settings that it keeps of each."""
