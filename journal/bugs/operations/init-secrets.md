# A repeated `init` created other secrets, or omitted a key

- **Found by.** An independent tester (a model), on the operator's daily tools.
- **Scripts.** `init_writes_another_sketch_key`, `init_writes_another_authority`, `init_omits_missing_key`.
- **Symptom.** It exited with 0, and its files did not work with the deployed ones.
- **Cause.** Each missing file was generated on its own.
- **Fix.** Secrets are generated once, in `authority/`, and later copied or reported as missing. A new key gets a new
  certificate.
- **Cost.** Not measured.
- **Test.** `cli/test_init.py`
