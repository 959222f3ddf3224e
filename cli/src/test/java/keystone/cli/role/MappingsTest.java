package keystone.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.cli.role.Mappings.Range;
import org.junit.jupiter.api.Test;

final class MappingsTest {
  @Test
  void findsTheCollectorsTablesButNotTheHeapOrWhatIsOnlyReserved() {
    String smaps =
        """
        b9800000-100000000 rw-p 00000000 00:00 0
        VmFlags: rd wr mr mw me ac hg
        7f6745200000-7f674b800000 ---p 00000000 00:00 0
        VmFlags: mr mw me nr hg
        7f6762000000-7f6763600000 rw-p 00000000 00:00 0
        Size:              22528 kB
        VmFlags: rd wr mr mw me ac hg
        7f6764000000-7f6764100000 rw-p 00000000 fe:00 7 /a wr hg
        VmFlags: rd wr mr mw me ac
        """;

    assertThat(Mappings.hugeBeside(new Range(0xb9800000L, 0x100000000L), smaps.lines().toList()))
        .containsExactly(new Range(0x7f6762000000L, 0x7f6763600000L));
  }
}
