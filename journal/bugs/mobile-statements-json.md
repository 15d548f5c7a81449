# StatementsJSON changed values

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A blob came back as text, `1.0` as `1`, and an infinity as an error.

**Cause.** The values went through Go's default encoding.

**Fix.** They take the JSON API's form.

**Cost.** An app that read a blob as a string now finds `{"base64": …}`.

**Test.** `TestAQueuedWriteListsItsValuesUnchanged`.
