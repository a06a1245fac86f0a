# A tag with a brace could not be deleted

- **Found by:** an independent tester (a model): `tag_with_braces_cannot_be_deleted`.
- **Showed:** The command printed "Deleted", and the tag stayed.
- **Cause:** aiohttp's default pattern of a path parameter matches no brace, and the client took the 404 for a repetition.
- **Fix:** Every parameter of every route matches all but a slash, including a worker's name.
- **Cost:** None.
- **Test:** `test_each_tag_can_be_deleted`.
