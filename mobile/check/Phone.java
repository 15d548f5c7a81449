import org.strandline.mobile.*;

/** Phone DIR RELAY makes the calls of docs/phones.md through gobind's JNI code, and checks each answer. */
public class Phone {
  public static void main(String[] args) {
    // Go's threads would keep the JVM running.
    try {
      joinAndPay(args[0], args[1]);
      System.out.println("joined and paid from Java");
      System.exit(0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  static void joinAndPay(String dir, String relay) throws Exception {
    Node server = open(dir + "/server", relay);
    Strand stored = server.create("jar", new CreateOptions());
    stored.exec(new Statement("CREATE TABLE jar(coins INT CHECK (coins >= 0))"));
    stored.exec(new Statement("INSERT INTO jar VALUES (10)"));

    Node phone = open(dir + "/phone", "");
    Strand jar = phone.join(stored.invite(new InviteOptions()).getLink(), "Ada");
    jar.exec(take(1));
    jar.waitReady(30_000, null);
    jar.update(tx -> tx.run(take(tx.run(coins()).integer(0, 0) - 7)));
    try {
      jar.exec(take(100));
      throw new AssertionError("an overdraft committed");
    } catch (Exception e) {
      expect("rejected", Mobile.errorCode(e.getMessage()));
    }

    phone.suspend();
    String id = jar.queue(new Batch().add(take(3)));
    phone.close();
    phone = open(dir + "/phone", "");
    jar = phone.strand("jar");
    expect("committed", jar.await(id, 30_000).getState());

    phone.call("POST", "/v1/strands/jar/sql", "{\"sql\": \"UPDATE jar SET coins = coins - 1\"}");
    expect(3L, stored.query(coins(), "fresh").integer(0, 0));
    String text = "Zoë 🪙";
    expect(text, jar.query(new Statement("SELECT ?").bindText(text), "remote").text(0, 0));
    phone.close();
    server.close();
  }

  static Node open(String dir, String relays) throws Exception {
    Config config = new Config(dir);
    config.setRelays(relays);
    config.setRelayedOnly(true);
    return Mobile.open(config);
  }

  static Statement coins() {
    return new Statement("SELECT coins FROM jar");
  }

  static Statement take(long coins) {
    return new Statement("UPDATE jar SET coins = coins - ?").bindInteger(coins);
  }

  static void expect(Object want, Object got) {
    if (!want.equals(got)) {
      throw new AssertionError("got " + got + ", want " + want);
    }
  }
}
