# `seamline up` failed beneath a folder that it may not list

- **Showed as.** "can't make a key", at the first start.
- **Found by.** A tester, a model.
- **Cause.** It opened the parent to sync it.
- **Fix.** Such a parent is left unsynced, for the key and for a log in a folder.
- **Cost.** None.
- **Tests.** `test_up_starts_beneath_a_folder_that_it_may_not_list`.
