# `key import` refused CSV as spreadsheets and databases save it

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** A capitalized header, spaces, semicolons or a trailing separator got an error about columns that the file seemed to have. An empty row and SQL's times were refused too.
- **Cause.** The reader accepted one exact form.
- **Fix.** It takes those, tabs and UTF-16. An error about the header names the column's number. A date with the day or month first, a zone's abbreviation and a short row are still refused, since each could be misread.
- **Cost.** None.
- **Test.** `TestKeyHashesAreReadAsSpreadsheetsAndDatabasesSaveThem`.
