package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An edge's ends are named or recognised. Every cell here is a key, so a wrong guess would load.
 */
final class EndColumnsTest extends ImportFixture {
  /** In a header, &lt; marks the start's column and &gt; the end's. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "<from,>to",
        ">to,<from",
        ">Target,<Source",
        ">dst_id,<src_id",
        ">toId,<fromId",
        ">toAccount,<fromAccount",
        ">to-id,<from-id",
        ">to_user,<from_user",
        ">ACCT_TO,<ACCT_FROM",
        ">Ziel,<Quelle",
        "<sourceNodeId,>targetNodeId,value,time",
        ",<src,>dst",
        "\"\",<src,>dst",
        "Unnamed: 0,<src,>dst",
        "X,<from,>to",
        "_c0,<src,>dst",
        "index,level_0,<a,>b",
        "<src,>dst,__index_level_0__",
        "id,<payer,>payee",
        "txn_id,date,amount,<debtor,>creditor",
        "<sender,amount,>receiver",
        "<Auftraggeber,>Empfänger",
        "<payer,>payee,from,to",
        "<from,>to,valid_from,valid_to",
        "from_bank,<from_account,to_bank,>to_account",
        "<src,>dst,src_port,dst_port",
        "<src_ip,>dst_ip",
        "<user_id,>friend_id",
        "<user,>friend",
        "<account_id,>counterparty_id,txn_id,amount",
        "<parent,>child",
        "<investorId,>accountId,ratio",
        "<node1,>node2,weight"
      })
  void namesThatLeaveOneReadingLoad(String header) throws IOException {
    give("T:Account:Account", header);
    assertThat(edgeLoaded()).startsWith("Account(id=1)-T->Account(id=2)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "receiver,sender",
        "payee,payer,amount",
        "creditor,debtor",
        "Empfänger,Absender",
        "bénéficiaire,émetteur",
        "收款人,付款人",
        "b,a",
        "manager,employee",
        "child,parent",
        "friend_id,user_id",
        "user_id,follower_id",
        "user_id,amount",
        "user_id,group_id,friend_id",
        "id,left,right",
        "a,b,c",
        "_c0,_c1,_c2",
        "a,b,src,dst",
        "source,to,from",
        "from,to,payer,payee",
        "employee,department,from,to",
        "customer,flight,origin,destination",
        "id,employee,manager,start,end",
        "customer,date,flight,origin,destination",
        "start_time,end_time,who,whom",
        "src_port,dst_port,src_ip,dst_ip",
        "Timestamp,From Bank,Account,To Bank,Account.1"
      })
  void otherNamesAreAskedAbout(String header) throws IOException {
    give("T:Account:Account", header);
    assertRefusal().contains("t.csv", "Name each end's column, as in --edges T:Account.");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          T:Account:Device | >deviceId,<account_id
          T:Account:Device | login_id,<account,>device
          T:Account:Device | >toDevice,<fromAccount
          T:Account.receiver:Device | >sender,<receiver,amount
          T:Account:Device.what | >what,<who
          T:Account.who:Device | n,>device,<who
          T:Account.receiver:Device.sender | >sender,<receiver
          """)
  void labelsAndFlagsTellTheEnds(String flag, String header) throws IOException {
    give(flag, header);
    assertThat(edgeLoaded()).startsWith("Account(id=1)-T->Device(id=2)");
  }

  @Test
  void oneNamedEndDoesNotMakeTheOtherTheSecondColumn() throws IOException {
    give("T:Account.who:Account", "who,amount,whom");
    assertRefusal().contains("Name each end's column");
  }

  @Test
  void rowNumbersWithoutANameAreLeftOutButRowNamesAreNot() throws IOException {
    give("T:Account:Account", ",<src,>dst");
    assertThat(edgeLoaded()).isEqualTo("Account(id=1)-T->Account(id=2)");

    String named = "U:Account:Account=" + file("u.csv", ",src,dst\ntx7,1,2\n");
    edges(named);
    assertRefusal().contains("line 2, column 1", "--rename 1=NAME");
    renames.put("1", "ref");
    edges(named);
    load();
    assertThat(cluster.graph()).contains("Account(id=1)-U->Account(id=2){ref='tx7'}");
  }

  private void give(String flag, String header) throws IOException {
    String keys = file("a.csv", "id\n0\n1\n2\n");
    nodes("Account=" + keys);
    nodes("Device=" + keys);
    String row =
        Stream.of(header.split(",", -1))
            .map(name -> name.startsWith("<") ? "1" : name.startsWith(">") ? "2" : "0")
            .collect(Collectors.joining(","));
    edges(flag + "=" + file("t.csv", header.replaceAll("[<>]", "") + "\n" + row + "\n"));
  }

  private String edgeLoaded() throws IOException {
    assertThat(load().edges()).isEqualTo(1);
    return cluster.graph().stream().filter(line -> line.contains("->")).findFirst().orElseThrow();
  }
}
