# A restore deleted the store, and then lacked space

- **Found by:** an independent tester (a model): `restore_deletes_store_that_lacks_space`.
- **Showed:** A backup of 2,500 fits passed the check of etcd's quota, and failed after the deletion.
- **Cause:** The check allowed 256 bytes beyond each value, but pages with entries of about 2 KiB are half empty.
- **Fix:** It adds the entry's size again, up to half a page. That bound is reasoned from the page layout, and tried on two sizes of entry.
- **Cost:** A backup of small entries that would just fit is refused until the quota is raised.
- **Test:** `test_backup_whose_pages_do_not_fit_leaves_the_store_unchanged`.
