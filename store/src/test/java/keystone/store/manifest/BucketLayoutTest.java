package keystone.store.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BucketLayoutTest {
  private final BucketLayout layout = new BucketLayout(0xabc, 4);

  @Test
  void aRepeatedJobOrSessionMakesOtherNamesThatSweepsStillRead() {
    String ofJob = layout.jobPrefix(17, 2, 3, -1) + "0.seg";
    String uploaded = layout.uploadPrefix(9, 17, -1) + "0";

    assertThat(ofJob).doesNotStartWith(layout.jobPrefix(17, 2, 3, 1));
    assertThat(BucketLayout.leadingNumber(ofJob)).isEqualTo(2);
    assertThat(BucketLayout.jobOf(ofJob)).isEqualTo(3);
    assertThat(uploaded).doesNotStartWith(layout.uploadPrefix(9, 17, 1));
    assertThat(uploaded).startsWith(layout.importPrefix(9, 17));
    assertThat(BucketLayout.leadingNumber(uploaded)).isEqualTo(17);
    assertThat(BucketLayout.sessionOf(uploaded)).isEqualTo(9);
    assertThat(BucketLayout.ownerEpochOf(uploaded)).isEqualTo(4);
    assertThat(BucketLayout.ownerEpochOf(ofJob)).isEqualTo(4);
    assertThat(BucketLayout.ownerEpochOf(layout.importFolders(9, 17).getLast() + "17-5")).isZero();
  }
}
