# Client certificates of 0.2.0 passed as a gateway's

**Found by.** A reading of the changelog, which asked for a new authority. Nothing enforced that step.

**Symptom.** After an upgrade, the holder of a read-only certificate could still pose as a gateway or console.

**Cause.** 0.2.0 issued every certificate for both ends of TLS. SQL drivers and browsers verify it by themselves, so no Nyala process
takes part, and they accept it for as long as they trust its authority. That authority cannot sign a revocation list.

**Fix.** Off loopback, gateways and `--http` do not start with only such an authority, so clients have to move to a new one. It is
recognized by its key usage. Native connections check the role, and need no change.

**Cost.** A deployment that skipped the step must replace its credentials at the upgrade. Local clusters are not affected.

**Test.** `test_an_authority_of_0_2_0_certifies_no_gateway_or_console` in `tests/process/cluster/test_existing_credentials.py`.
