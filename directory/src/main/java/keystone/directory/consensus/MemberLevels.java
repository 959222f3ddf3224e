package keystone.directory.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.ProcessLevels;

/** The format levels that each member's running process supports (V4). */
public final class MemberLevels implements RollCall.Listener {
  private final List<Address> members;
  private final Map<Integer, Levels> byPosition = new HashMap<>();

  public MemberLevels(RollCall rollCall, List<Address> members, Levels own) {
    this.members = members;
    byPosition.put(rollCall.self(), own);
    rollCall.listen(this);
  }

  public List<ProcessLevels> all() {
    return IntStream.range(0, members.size())
        .mapToObj(at -> new ProcessLevels("the member at " + members.get(at), byPosition.get(at)))
        .toList();
  }

  @Override
  public void answered(RollCall.Member member) {
    byPosition.put(member.position, member.answer.levels());
  }

  /** It may come back as another build. */
  @Override
  public void disconnected(RollCall.Member member) {
    byPosition.remove(member.position);
  }
}
