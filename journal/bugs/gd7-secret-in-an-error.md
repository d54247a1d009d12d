# An error printed a secret

**Found by** a model testing access and guards.

**How it showed.** A user gave `NAME:SECRET` to `--credentials`, and the error quoted it as a missing file.

**Cause.** The message named the path.

**Fix.** Only a file that exists is named.

**Test.** `RepeatedRequestsTest.aSecretThatIsGivenForAFileIsNotPrinted`.

**Cost.** Nothing.
