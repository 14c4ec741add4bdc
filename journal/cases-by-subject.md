# Cases are filed by subject

**The problem.** 927 cases lay in one folder of 159 files, many named for whoever had found the bug: `suspected.py`, `siblings.py`, `copying_again.py`.
111 files imported another file of cases. Two lists said which cases CI runs and which must fail, and 123 of the 304 commits of 0.4.0 changed one of them.
Nobody could run "the cases of the mirror". An independent check of 0.4.0 counted all this.

**Options.**

| | Verdict |
|---|---|
| Move whole files into folders | Rejected. The large files mix subjects: `suspected.py` had 38 cases of 14 subjects. |
| File each case by hand, and copy its helpers along | Rejected. 315 helpers have users in several new files. |
| File each case by its name, and let a script move what it needs | Chosen. |
| pytest, with its marks | Rejected. A case needs namespaces of its own before Python starts, and a verdict in words. |

**How.** The subjects are model-labelled, from each case's name and file. A throwaway script resolved every global name of every definition. A helper with users in one new file went there,
and any other to `support`. It renamed only where two helpers of one name met, and no case's body changed otherwise.
The lists of all 927 names, of the 307 that CI runs and of the 74 that must fail were equal before and after. All files are now linted.

**Marks are read from the source,** with `ast`. So a list needs no Kafka client, and a case imports only its own file.

**A wrong guess.** Helpers were taken to share no state. One case assigned to another module's `PROPERTIES`, which the move turned into a local variable. The linter found it.

**What is left.** `support` has helpers that nearly do the same, such as five ways to commit an offset. They differ in versions and time-outs, so merging them changes cases. Do it when a case needs one changed.
