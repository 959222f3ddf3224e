package keystone.verify.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StoppingRuleTest {
  @ParameterizedTest
  @CsvSource({
    "the others make a quorum,      3, abc,   b,  '', false",
    "another is down,               3, bc,    b,  '', true",
    "the quorum is lost already,    3, b,     b,  '', false",
    "all that run are stopping,     3, bc,    bc, '', false",
    "it is the first of two to go,  3, abc,   bc, '', false",
    "it is the second of two to go, 3, abc,   ab, '', true",
    "the others are cut apart,      3, abc,   b,  ac, true",
    "it cannot hear one of them,    3, abc,   b,  ab, true",
    "a cut has lost the quorum,     3, bc,    b,  bc, false",
    "two can spare nobody,          2, ab,    b,  '', false",
    "a link to a proxy is cut,      3, abc,   b,  ap, false",
    "one of five is down,           5, abcd,  b,  '', false",
    "two of five are down,          5, abc,   b,  '', true",
    "one link among five is cut,    5, abcde, b,  ac, false"
  })
  void aMemberMayStayOnlyWhileTheQuorumNeedsIt(
      String why, int size, String running, String stopping, String cut, boolean stays) {
    StoppingRule rule = new StoppingRule(size, names(running), names(stopping), Set.of(names(cut)));

    assertThat(rule.letsStay("b")).as(why).isEqualTo(stays);
  }

  private static List<String> names(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }
}
