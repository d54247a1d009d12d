# NO21: after a failed `subscribe --add`, `resume` could fail for ever

Found by the tester of the operator's tools, in an attempt on the fixes of NO1 and NO3. Each `resume` called `onReconfigure` again, which refused
again.

**Cause.** The failed symbols keep their indexes, as dropped ones, so the resume looked like a change of symbols.

**Fix.** A resume that adds only such symbols calls no hook.

**Test.** `BooksAfterChangesTest.aResumeAfterAnAdditionThatFailedIsNoChangeOfSymbols`.

**Cost.** It is part of version 2 of the rules.
