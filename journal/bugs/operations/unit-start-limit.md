# A short fault could stop a unit for good

- **Found by.** An independent tester (a model), on the operator's daily tools.
- **Symptom.** Found by reading: five exits in 10 s end the restarts, and a worker could start before its volume.
- **Cause.** The units kept the default start limit, and had no mount dependency.
- **Fix.** `StartLimitIntervalSec=0` and `RequiresMountsFor`.
- **Cost.** Not measured.
- **Test.** `cli/test_init.py` reads the units. They have not run under systemd.
