# `load_dataset` gave another folder's records

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After `web/epoch-0` had been loaded, `code/epoch-0` gave web's records, and a folder written again
gave the earlier epoch's order.

**Cause.** `datasets` names its cache by the folder's last name and the card's text, and every folder had the same card.

**Fix.** The card has a hash of the manifest, and of a Parquet schema. My first version hashed the schema's stored
header, which differs between one machine and joined parts although the files are equal. It now hashes the settled
schema.

**Test.** `test_folders_of_one_name_are_different_datasets`.

**Cost.** Folders of earlier versions keep their card, and so the fault, until they are written again.
