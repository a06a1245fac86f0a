"""Local fits, the pilot, Newton rounds, the certificate and inference. No I/O."""
