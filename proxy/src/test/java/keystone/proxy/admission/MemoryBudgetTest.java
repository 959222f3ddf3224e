package keystone.proxy.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import keystone.model.catalog.Team;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget(100 << 20);

  @Test
  void memoryTakenByOthersIsRetryableButTooMuchIsNot() {
    MemoryBudget.Account first = budget.open();
    first.charge(50 << 20);
    budget.open().charge(40 << 20);
    assertThatThrownBy(() -> first.charge(1 << 20)).hasMessageContaining("one transaction");
    assertThatThrownBy(() -> budget.open().charge(20 << 20)).hasMessageContaining("retry");
    budget.open().charge(1000);
    first.shrinkTo(0);
    assertThat(budget.takenBytes()).isEqualTo(40 << 20);
  }

  @Test
  void aClientsOwnAccountsAreNoRivals() {
    TeamAccount team = new TeamAccount(new Team(1, "small", 100, 0, 0, 10 << 20));
    MemoryBudget.Account parameters = budget.open(team);
    parameters.charge(6 << 20);

    assertThatThrownBy(() -> parameters.openBeside(team).charge(6 << 20))
        .hasMessageContaining("its team may use");
  }

  @Test
  void aTeamLeavesRoomForOthers() {
    TeamAccount greedy = new TeamAccount(Team.withDefaults(1, "greedy"));
    budget.open(greedy).charge(50 << 20);
    budget.open(greedy).charge(16 << 20);
    assertThatThrownBy(() -> budget.open(greedy).charge(1 << 20))
        .hasMessageContainingAll("team's", "retry");
    budget.open(new TeamAccount(Team.withDefaults(2, "other"))).charge(20 << 20);
    assertThat(budget.takenBytes()).isEqualTo(86 << 20);
  }

  @Test
  void aQuotaCoversAllOfATeamsTransactions() {
    TeamAccount team = new TeamAccount(new Team(1, "small", 100, 0, 0, 10 << 20));
    MemoryBudget.Account first = budget.open(team);
    assertThatThrownBy(() -> first.charge(11 << 20)).hasMessageContaining("its team may use");
    first.charge(6 << 20);
    assertThatThrownBy(() -> budget.open(team).charge(6 << 20)).hasMessageContaining("retry");
    first.shrinkTo(0);
    budget.open(team).charge(6 << 20);
    assertThat(team.memoryBytes).hasValue(6 << 20);
  }
}
