# An emptied host took strands by an address that it had ended

A model found this, in the part `hosts`.

**How it showed.** After `guests new-address` and the loss of all but `device.key`, the leaked address worked again and the new one didn't. Bars were lost too, and an older backup did the same.

**Cause.** The address's salt and the bars were only on the disk.

**Fix.** Both are filed with the node's tickets at its relays. Salts have a serial, so the latest wins. A host takes no strand until its disk has read one of its relays.

**Cost.** Up to 168 bars are filed, creators first, and take room from tickets. The address printed at the first start after the loss is still the folder's, and a warning follows. If the relays that have the records are out of reach while another answers, or have lost them, the old address works meanwhile.

**Test.** `TestAHostThatIsEmptiedOrRestoredKeepsItsAddressAndBars`.
