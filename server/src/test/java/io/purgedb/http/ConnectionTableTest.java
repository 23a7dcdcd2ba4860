package io.purgedb.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ConnectionTableTest {
  private static final int MAX_COUNT = 512;

  private final ConnectionTable table = new ConnectionTable();

  @Test
  void severalAccountsTogetherExcludeNoOther() {
    Channel earlier = openConnection("earlier");
    IntStream.range(1, MAX_COUNT).forEach(index -> openConnection("large" + index % 3));

    Channel later = openConnection("later");
    IntStream.range(0, MAX_COUNT).forEach(index -> openConnection("large" + index % 3));

    assertThat(List.of(earlier, later)).allMatch(Channel::isOpen);
    assertThat(table.getCount()).isEqualTo(MAX_COUNT);
  }

  @Test
  void replacesNoConnectionOfAnAccountWithFew() {
    IntStream.range(0, MAX_COUNT).forEach(index -> openConnection("small" + index % 64));

    assertThat(table.tryEnsureCapacity(MAX_COUNT)).isFalse();
    assertThat(table.listChannels()).hasSize(MAX_COUNT).allMatch(Channel::isOpen);
  }

  private Channel openConnection(String accountName) {
    assertThat(table.tryEnsureCapacity(MAX_COUNT)).isTrue();
    Channel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    table.addChannel(channel);
    table.markAuthenticated(channel, accountName);
    return channel;
  }
}
