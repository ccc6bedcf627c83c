"""The client of latchdb, a replicated store whose answers are never taken back.

`Client` blocks, and `AsyncClient` has the same methods for asyncio. `docs/python-client.md` is the manual.
"""

from ._core.feed import AsyncFeedConsumer
from .answers import CONFLICT, NEVER, NOT_YET_KNOWN, YES, Conflict, DisputedSlot, FeedEvent, FeedPage, FinalValue, Never, NotYetKnown, Page, Rank, Sealed, Verdict, Yes
from .async_client import AsyncClient
from .client import Client, FeedConsumer
from .errors import BatchError, CommandError, ConflictError, InvalidRequestError, LaggingError, LatchdbError, NoAuthError, NoPermissionError, NotYetKnownError, OverloadedError, ProtocolError, RefusedError, RetiredError, SealedError, UnknownOutcomeError, WrongRegionError, WrongTypeError
from .options import ClientOptions
from .queries import AllOf, AnyOf, AtLeast, AtMost, Condition, Conflicts, Contains, Feed, Filled, Final, FinalPage, FinalRank, Progress, Query
from .updates import Add, Dot, FeedAck, Fill, Increment, Max, Min, Retry, Score, Seal, Tally, Update, Writer

__all__ = ['Add', 'AllOf', 'AnyOf', 'AsyncClient', 'AsyncFeedConsumer', 'AtLeast', 'AtMost', 'BatchError', 'CONFLICT', 'Client', 'ClientOptions', 'CommandError', 'Condition', 'Conflict', 'ConflictError', 'Conflicts', 'Contains', 'DisputedSlot', 'Dot', 'Feed', 'FeedAck', 'FeedConsumer', 'FeedEvent', 'FeedPage', 'Fill', 'Filled', 'Final', 'FinalPage', 'FinalRank', 'FinalValue', 'Increment', 'InvalidRequestError', 'LaggingError', 'LatchdbError', 'Max', 'Min', 'NEVER', 'NOT_YET_KNOWN', 'Never', 'NoAuthError', 'NoPermissionError', 'NotYetKnown', 'NotYetKnownError', 'OverloadedError', 'Page', 'Progress', 'ProtocolError', 'Query', 'Rank', 'RefusedError', 'RetiredError', 'Retry', 'Score', 'Seal', 'Sealed', 'SealedError', 'Tally', 'UnknownOutcomeError', 'Update', 'Verdict', 'Writer', 'WrongRegionError', 'WrongTypeError', 'YES', 'Yes']
